package io.probekv.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.probekv.bench.fleet.Fleet;
import io.probekv.bench.measure.Measurements;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.measure.Schedule;
import java.util.function.Consumer;

/**
 * Writes one machine's measurements as lines of JSON while they arise, so that a run's result
 * depends neither on the cluster under test nor on the other machines. bin/bench-summary merges the
 * lines of all machines.
 */
final class ResultLog {
  private static final double BUCKET_RATIO = 1.05;
  private final ObjectMapper mapper = new ObjectMapper();
  private final Consumer<String> sink;
  private int nextSecond;

  ResultLog(Consumer<String> sink) {
    this.sink = sink;
  }

  void writeLoad(BenchReport.Load load) {
    writeLine(createLine("load").setAll(ReportFormatter.convertToJson(load)));
  }

  void writeStart(RunRecorder recorder, Fleet fleet) {
    nextSecond = 0;
    ObjectNode line =
        createLine("start")
            .put("machine_index", fleet.getMachineIndex())
            .put("machines", fleet.getMachineCount())
            .put("start_epoch_ms", recorder.getStartEpochMs())
            .put("bucket_ratio", BUCKET_RATIO);
    ArrayNode steps = line.putArray("steps");
    Schedule schedule = recorder.getSchedule();
    for (int i = 0; i < schedule.getStepCount(); i++) {
      steps
          .addObject()
          .put("rate", schedule.getStep(i).formatRate())
          .put("start_second", schedule.getStartSecond(i))
          .put("seconds", schedule.getStep(i).seconds());
    }
    writeLine(line);
  }

  /** Writes the seconds before {@code endSecond} that have events and are not yet written. */
  void writeSeconds(RunRecorder recorder, int endSecond) {
    for (; nextSecond < endSecond; nextSecond++) {
      writeMeasurements("second", nextSecond, recorder.getTimeline().get(nextSecond));
    }
  }

  void writeEnd(RunRecorder recorder) {
    writeSeconds(recorder, recorder.getTimeline().size());
    for (int i = 1; i < recorder.getSchedule().getStepCount(); i++) {
      writeMeasurements("step", i, recorder.getStep(i));
    }
    writeLine(createLine("end"));
  }

  void writeAudit(AuditResult audit) {
    writeLine(
        createLine("audit")
            .put("epoch_ms", System.currentTimeMillis())
            .put("text", ReportFormatter.formatAudit(audit)));
  }

  private void writeMeasurements(String type, int index, Measurements measured) {
    JsonNode counts = mapper.valueToTree(measured.getCounts(""));
    if (counts.isEmpty()) {
      return;
    }
    ObjectNode line = createLine(type).put("index", index).set("counts", counts);
    ObjectNode histograms = line.putObject("histograms");
    for (String name : measured.getHistogramNames()) {
      histograms.set(name, mapper.valueToTree(measured.listBuckets(name, BUCKET_RATIO)));
    }
    writeLine(line);
  }

  private ObjectNode createLine(String type) {
    return mapper.createObjectNode().put("type", type);
  }

  private void writeLine(JsonNode line) {
    sink.accept(line.toString());
  }
}
