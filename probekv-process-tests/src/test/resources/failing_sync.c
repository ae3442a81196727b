/* An LD_PRELOAD library: syncs of paths that contain $FAIL_SYNC_PATH fail once $FAIL_SYNC_TRIGGER exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_or_fail(long system_call, int descriptor) {
  char link[64];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (access(getenv("FAIL_SYNC_TRIGGER"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 &&
      strstr(path, getenv("FAIL_SYNC_PATH")) != NULL) {
    errno = EIO;
    return -1;
  }
  return (int)syscall(system_call, descriptor);
}

int fsync(int descriptor) { return sync_or_fail(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_or_fail(SYS_fdatasync, descriptor); }
