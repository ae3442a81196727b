package io.probekv.core.txn.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pending requests in the order of their arrival, linked through the requests themselves. */
public final class RequestQueue {
  private @Nullable PendingRequest first;
  private @Nullable PendingRequest last;
  private int requestCount;

  public int size() {
    return requestCount;
  }

  public @Nullable PendingRequest peekFirst() {
    return first;
  }

  /** Appends {@code request}, which must be in no queue. */
  public void addRequest(PendingRequest request) {
    if (last == null) {
      first = request;
    } else {
      last.next = request;
    }
    last = request;
    requestCount++;
  }

  public @Nullable PendingRequest pollFirst() {
    PendingRequest request = first;
    if (request != null) {
      removeRequest(request);
    }
    return request;
  }

  /** Removes {@code request} if this queue contains it. */
  public void removeRequest(PendingRequest request) {
    PendingRequest previous = null;
    for (PendingRequest current = first; current != request; current = current.next) {
      if (current == null) {
        return;
      }
      previous = current;
    }
    if (previous == null) {
      first = request.next;
    } else {
      previous.next = request.next;
    }
    last = request.next == null ? previous : last;
    request.next = null;
    requestCount--;
  }

  public List<PendingRequest> toList() {
    List<PendingRequest> requests = new ArrayList<>(requestCount);
    for (PendingRequest request = first; request != null; request = request.next) {
      requests.add(request);
    }
    return requests;
  }
}
