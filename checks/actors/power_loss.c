/*
 * Records what a process has synced below DISK_DIRECTORY/data, for power_loss.py.
 *
 * DISK_DIRECTORY/synced has INODE.content for a file, INODE.entries for a directory, and a hard
 * link INODE.link that prevents the reuse of the number. A step is a sync, link, rename or unlink.
 * The process is killed before its first step at which DISK_DIRECTORY/kill exists. As a control,
 * syncs of the files whose path contains DISK_UNSYNCED_PATH are not recorded.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MAX_DESCRIPTOR_COUNT 4096

/* The part of a file that pwrite64 has changed since its last sync through one descriptor. */
struct dirty_range {
  ino_t inode;
  off_t start;
  off_t end;
};

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static struct dirty_range dirty_ranges[MAX_DESCRIPTOR_COUNT];

static int is_below(const char *path, const char *subdirectory) {
  const char *root = getenv("DISK_DIRECTORY");
  return strncmp(path, root, strlen(root)) == 0 &&
         strncmp(path + strlen(root), subdirectory, strlen(subdirectory)) == 0;
}

static void read_descriptor_path(int descriptor, char *path) {
  char name[64];
  snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
  ssize_t length = readlink(name, path, PATH_MAX - 1);
  path[length < 0 ? 0 : length] = '\0';
}

static void format_record_path(char *path, ino_t inode, const char *extension) {
  snprintf(path, PATH_MAX, "%s/synced/%lu.%s", getenv("DISK_DIRECTORY"), inode, extension);
}

/* Locks the mutex, so that no record is partly written when the process is killed. */
static void begin_step(const char *operation, const char *path) {
  pthread_mutex_lock(&mutex);
  if (!is_below(path, "/data")) {
    return;
  }
  char trigger[PATH_MAX];
  snprintf(trigger, sizeof trigger, "%s/kill", getenv("DISK_DIRECTORY"));
  if (access(trigger, F_OK) == 0) {
    dprintf(STDERR_FILENO, "killed before %s of %s\n", operation, path);
    kill(getpid(), SIGKILL);
    pause();
  }
}

static int end_step(int result) {
  pthread_mutex_unlock(&mutex);
  return result;
}

static void retain_inode(int directory, const char *name, ino_t inode) {
  char path[PATH_MAX];
  format_record_path(path, inode, "link");
  linkat(directory, name, AT_FDCWD, path, 0);
}

/* Deletes the records of the files in the entries at entries_path that no longer have a name. */
static void release_deleted_files(const char *entries_path) {
  FILE *input = fopen(entries_path, "r");
  for (ino_t inode; input != NULL && fscanf(input, "%lu %*[^\n]", &inode) == 1;) {
    char path[PATH_MAX];
    struct stat status;
    format_record_path(path, inode, "link");
    if (stat(path, &status) == 0 && status.st_nlink == 1) {
      unlinkat(AT_FDCWD, path, 0);
      format_record_path(path, inode, "content");
      unlinkat(AT_FDCWD, path, 0);
    }
  }
  if (input != NULL) {
    fclose(input);
  }
}

static void record_directory(const char *directory_path, ino_t inode) {
  char path[PATH_MAX];
  format_record_path(path, inode, "entries");
  release_deleted_files(path);
  FILE *output = fopen(path, "w");
  DIR *directory = opendir(directory_path);
  for (struct dirent *entry; (entry = readdir(directory)) != NULL;) {
    if (entry->d_name[0] != '.') {
      retain_inode(dirfd(directory), entry->d_name, entry->d_ino);
      fprintf(output, "%lu %s\n", entry->d_ino, entry->d_name);
    }
  }
  closedir(directory);
  fclose(output);
}

static void record_file(int descriptor, const char *file_path, const struct stat *status) {
  static char buffer[1 << 16];
  struct dirty_range *dirty = &dirty_ranges[descriptor];
  int is_tracked = dirty->inode == status->st_ino && dirty->start < dirty->end;
  off_t end = is_tracked ? dirty->end : status->st_size;
  char path[PATH_MAX];
  format_record_path(path, status->st_ino, "content");
  retain_inode(AT_FDCWD, file_path, status->st_ino);
  int input = open(file_path, O_RDONLY);
  if (input < 0) {
    return;
  }
  int output = open(path, O_WRONLY | O_CREAT, 0600);
  for (off_t offset = is_tracked ? dirty->start : 0; offset < end; offset += sizeof buffer) {
    ssize_t length = pread(input, buffer, sizeof buffer, offset);
    if (length < 0 || syscall(SYS_pwrite64, output, buffer, length, offset) != length) {
      abort();
    }
  }
  if (ftruncate(output, status->st_size) != 0) {
    abort();
  }
  close(input);
  close(output);
  *dirty = (struct dirty_range){status->st_ino, LONG_MAX, 0};
}

int fsync(int descriptor) {
  char path[PATH_MAX];
  struct stat status;
  read_descriptor_path(descriptor, path);
  begin_step("sync", path);
  if (is_below(path, "/data") && fstat(descriptor, &status) == 0) {
    if (S_ISDIR(status.st_mode)) {
      record_directory(path, status.st_ino);
    } else if (!getenv("DISK_UNSYNCED_PATH") || !strstr(path, getenv("DISK_UNSYNCED_PATH"))) {
      record_file(descriptor, path, &status);
    }
  }
  return end_step(0);
}

int fdatasync(int descriptor) { return fsync(descriptor); }

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
  pthread_mutex_lock(&mutex);
  struct dirty_range *dirty = &dirty_ranges[descriptor];
  dirty->start = offset < dirty->start ? offset : dirty->start;
  dirty->end = offset + (off_t)length > dirty->end ? offset + (off_t)length : dirty->end;
  return end_step(syscall(SYS_pwrite64, descriptor, bytes, length, offset));
}

int link(const char *source, const char *target) {
  begin_step("link", source);
  return end_step(linkat(AT_FDCWD, source, AT_FDCWD, target, 0));
}

int rename(const char *source, const char *target) {
  begin_step("rename", source);
  return end_step(renameat(AT_FDCWD, source, AT_FDCWD, target));
}

int unlink(const char *path) {
  begin_step("unlink", path);
  return end_step(unlinkat(AT_FDCWD, path, 0));
}
