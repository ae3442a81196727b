package io.probekv.bench.history;

import io.probekv.bench.driver.JavaOperations;
import io.probekv.client.Operations;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.ScanPage;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Runs requests through the Java client's transaction API. */
final class JavaExecutor implements RequestExecutor {
  private final ProbeKvClient client;
  private @Nullable Transaction transaction;

  JavaExecutor(ProbeKvClient client) {
    this.client = client;
  }

  @Override
  public Reply executeRequest(TxnRequest request) {
    try {
      return callClient(request);
    } catch (ProbeKvException e) {
      return Conversions.toFailure(e).getOwnFailure();
    } catch (CompletionException e) {
      if (e.getCause() instanceof ProbeKvException cause) {
        return Conversions.toFailure(cause);
      }
      throw e;
    }
  }

  @Override
  public void close() {
    if (transaction != null) {
      transaction.close();
    }
  }

  private Reply callClient(TxnRequest request) {
    if (request instanceof TxnRequest.Get get) {
      return new TxnReply.Values(
          client.getAllAsync(TransactionOptions.READ_ONLY.withMaxAttempts(1), get.keys()).join(),
          0);
    }
    if (request instanceof TxnRequest.Read read) {
      Transaction open = resolveTransaction(read.begin());
      return new TxnReply.Values(
          read.exclusive() ? open.getAllForUpdate(read.keys()) : open.getAll(read.keys()), 0);
    }
    if (request instanceof TxnRequest.Scan scan) {
      ScanPage page =
          resolveTransaction(scan.begin()).scanPage(scan.prefix(), scan.cursor(), scan.limit());
      return new TxnReply.Page(page.entries(), page.nextCursor(), page.snapshotTimestamp());
    }
    if (request instanceof TxnRequest.Commit commit) {
      return commitTransaction(resolveTransaction(commit.begin()), commit);
    }
    if (request instanceof TxnRequest.Execute execute) {
      Operations operations = new Operations();
      execute
          .operations()
          .forEach(operation -> JavaOperations.appendOperation(operations, operation));
      client.execute(
          execute.idempotencyKey().toString(),
          convertOptions(execute.begin()).withMaxAttempts(1),
          operations);
    } else {
      resolveTransaction(null).rollback();
    }
    return new Reply.Ok();
  }

  /**
   * A Java transaction has no conditions: it reads their keys, and declines by committing nothing.
   */
  private static Reply commitTransaction(Transaction open, TxnRequest.Commit commit) {
    for (Condition condition : commit.conditions()) {
      String violation = condition.findViolation(open.get(condition.key()));
      if (violation != null) {
        open.commit();
        return Reply.Failure.of(ErrorCode.CONDITION_FAILED, violation);
      }
    }
    commit.writes().forEach(open::write);
    open.commit();
    return new Reply.Ok();
  }

  private Transaction resolveTransaction(@Nullable TxnOptions begin) {
    if (begin != null) {
      transaction = client.beginTransaction(convertOptions(begin));
    }
    return Objects.requireNonNull(transaction);
  }

  private static TransactionOptions convertOptions(TxnOptions begin) {
    TransactionOptions options =
        (begin.readOnly() ? TransactionOptions.READ_ONLY : TransactionOptions.DEFAULT)
            .withLabel(begin.label())
            .withIdempotent(begin.idempotent())
            .withLockTimeout(Duration.ofMillis(begin.lockTimeoutMs()));
    return begin.timeoutMs() == 0
        ? options
        : options.withTimeout(Duration.ofMillis(begin.timeoutMs()));
  }
}
