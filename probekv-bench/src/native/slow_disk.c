/*
 * A library for LD_PRELOAD that slows the disk under one directory. bin/bench-slow-disk builds it.
 *
 * Each sync of a file under SLOW_DISK_DIRECTORY first sleeps for the milliseconds in the file
 * SLOW_DISK_DELAY_FILE. RocksDB calls sync_file_range once per MiB, so its bandwidth falls too.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void delay_sync(int descriptor) {
  const char *directory = getenv("SLOW_DISK_DIRECTORY");
  char link[64];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, directory, strlen(directory)) != 0) {
    return;
  }
  FILE *delay_file = fopen(getenv("SLOW_DISK_DELAY_FILE"), "re");
  if (delay_file != NULL) {
    unsigned delay_ms;
    if (fscanf(delay_file, "%u", &delay_ms) == 1 && delay_ms > 0) {
      usleep(delay_ms * 1000);
    }
    fclose(delay_file);
  }
}

int fsync(int descriptor) {
  delay_sync(descriptor);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(descriptor);
}

int fdatasync(int descriptor) {
  delay_sync(descriptor);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}

int sync_file_range(int descriptor, off64_t offset, off64_t byte_count, unsigned flags) {
  int (*sync_range)(int, off64_t, off64_t, unsigned) = dlsym(RTLD_NEXT, "sync_file_range");
  delay_sync(descriptor);
  return sync_range(descriptor, offset, byte_count, flags);
}
