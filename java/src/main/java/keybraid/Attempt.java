package keybraid;

import java.util.concurrent.CompletableFuture;

/** One try of a call, which may go to several machines. */
final class Attempt implements AutoCloseable {
    final Request request;
    /** Ends with the try, and says whether the caller got what it asked for. */
    final CompletableFuture<Boolean> accepted = new CompletableFuture<>();

    Attempt(Request request) {
        this.request = request;
    }

    <T> T accept(T result) {
        accepted.complete(true);
        return result;
    }

    boolean isOver() {
        return accepted.isDone();
    }

    @Override
    public void close() {
        accepted.complete(false);
    }
}
