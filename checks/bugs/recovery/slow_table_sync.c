/* A preloaded library. The sync of a *.sst file takes 3 s while the file named by STALL_FILE exists. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  char link_path[64], path[4096];
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  ssize_t length = readlink(link_path, path, sizeof path);
  if (length > 4 && memcmp(path + length - 4, ".sst", 4) == 0 && access(getenv("STALL_FILE"), F_OK) == 0) {
    sleep(3);
  }
  return syscall(SYS_fdatasync, descriptor);
}
