package io.probekv.backup;

/** A job that this server coordinates. */
record RunningJob(JobContext context, Thread thread) {}
