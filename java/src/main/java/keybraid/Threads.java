package keybraid;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that all clients share. None keeps a program alive, and each ends once it has been idle for a minute. */
final class Threads {
    static final Executor WORKERS = Executors.newCachedThreadPool(Threads::daemon);
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(1, Threads::daemon);

    static {
        TIMER.setRemoveOnCancelPolicy(true);
        TIMER.setKeepAliveTime(1, TimeUnit.MINUTES);
        TIMER.allowCoreThreadTimeOut(true);
    }

    private Threads() {}

    private static Thread daemon(Runnable work) {
        var thread = new Thread(work, "keybraid");
        thread.setDaemon(true);
        return thread;
    }

    /** All times in this package are in nanoseconds. */
    static long millis(long count) {
        return TimeUnit.MILLISECONDS.toNanos(count);
    }

    /** The work must not block. */
    static Future<?> after(long delay, Runnable work) {
        return TIMER.schedule(work, delay, TimeUnit.NANOSECONDS);
    }
}
