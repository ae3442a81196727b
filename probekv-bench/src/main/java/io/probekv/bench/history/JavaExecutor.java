package io.probekv.bench.history;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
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
      return e.toFailure();
    } catch (CompletionException e) {
      if (e.getCause() instanceof ProbeKvException cause) {
        return cause.toFailure();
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
      return resolveTransaction(scan.begin()).scanPage(scan.prefix(), scan.cursor(), scan.limit());
    }
    if (request instanceof TxnRequest.Commit commit) {
      Transaction open = resolveTransaction(commit.begin());
      commit.writes().forEach(open::write);
      open.commit();
    } else {
      resolveTransaction(null).rollback();
    }
    return new Reply.Ok();
  }

  private Transaction resolveTransaction(@Nullable TxnOptions begin) {
    if (begin != null) {
      transaction =
          client.beginTransaction(
              (begin.readOnly() ? TransactionOptions.READ_ONLY : TransactionOptions.DEFAULT)
                  .withLabel(begin.label())
                  .withIdempotent(begin.idempotent())
                  .withLockTimeout(Duration.ofMillis(begin.lockTimeoutMs())));
    }
    return Objects.requireNonNull(transaction);
  }
}
