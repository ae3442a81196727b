/*
 * A library for LD_PRELOAD that slows the disk under one directory. bin/bench-slow-disk builds it.
 *
 * Each sync of a file under SLOW_DISK_DIRECTORY first sleeps for the milliseconds in the file
 * SLOW_DISK_DELAY_FILE. RocksDB calls sync_file_range once per MiB, so its bandwidth falls too.
 *
 * If SLOW_DISK_READ_DELAY_US is set, each read of a RocksDB table, in any directory, sleeps that long.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Writes the path of descriptor, or the empty string, to path. */
static void find_path(int descriptor, char path[PATH_MAX]) {
  char link[64];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  ssize_t length = readlink(link, path, PATH_MAX - 1);
  path[length < 0 ? 0 : length] = 0;
}

static void delay_read(int descriptor) {
  const char *delay_us = getenv("SLOW_DISK_READ_DELAY_US");
  if (delay_us != NULL) {
    char path[PATH_MAX];
    find_path(descriptor, path);
    const char *extension = strrchr(path, '.');
    if (extension != NULL && strcmp(extension, ".sst") == 0) {
      usleep(atoi(delay_us));
    }
  }
}

static void delay_sync(int descriptor) {
  const char *directory = getenv("SLOW_DISK_DIRECTORY");
  char path[PATH_MAX];
  find_path(descriptor, path);
  if (strncmp(path, directory, strlen(directory)) != 0) {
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

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
  ssize_t (*read_at)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
  delay_read(descriptor);
  return read_at(descriptor, buffer, byte_count, offset);
}

ssize_t pread(int descriptor, void *buffer, size_t byte_count, off_t offset) {
  return pread64(descriptor, buffer, byte_count, offset);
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
