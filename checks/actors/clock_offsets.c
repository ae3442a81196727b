/* Adds the two 64-bit nanosecond offsets of CLOCK_OFFSETS_FILE to the wall clock and the monotonic clock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>

#define SECOND 1000000000L

static long no_offsets[2];
static volatile long *offsets = no_offsets;

__attribute__((constructor)) static void map_offsets(void) {
  offsets = mmap(NULL, sizeof no_offsets, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSETS_FILE"), O_RDONLY), 0);
}

static struct timespec add_offset(struct timespec time, long offset) {
  long nanoseconds = time.tv_sec * SECOND + time.tv_nsec + offset;
  return (struct timespec){nanoseconds / SECOND, nanoseconds % SECOND};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*read_clock)(clockid_t, struct timespec *);
  read_clock = read_clock ? read_clock : dlsym(RTLD_NEXT, "clock_gettime");
  if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC) {
    return read_clock(clock, time);
  }
  long offset;
  do {
    offset = offsets[clock];
    read_clock(clock, time);
  } while (offset != offsets[clock]);
  *time = add_offset(*time, offset);
  return 0;
}

int gettimeofday(struct timeval *restrict result, void *restrict zone) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  *result = (struct timeval){time.tv_sec, time.tv_nsec / 1000};
  return 0;
}

/* A deadline before the year 2001 is of the monotonic clock. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  static int (*wait_until)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
  wait_until = wait_until ? wait_until : dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  struct timespec real_deadline = add_offset(*deadline, -offsets[deadline->tv_sec < 1000000000]);
  return wait_until(condition, mutex, &real_deadline);
}
