package io.probekv.cli.locks;

import io.probekv.cli.ClusterSurvey;

/** Reports the servers that are missing from a listing. */
final class SurveyWarnings {
  private SurveyWarnings() {}

  /**
   * Prints each server's error to standard error, and returns the exit code: 1 if no server
   * replied.
   */
  static int reportErrors(ClusterSurvey<?> survey) {
    survey
        .errors()
        .forEach(
            (serverId, error) ->
                System.err.println("probekv: server " + serverId + " is not included: " + error));
    return survey.replies().isEmpty() ? 1 : 0;
  }
}
