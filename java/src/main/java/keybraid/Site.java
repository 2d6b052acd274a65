package keybraid;

import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A node's one or two machines, and the choice between them. */
final class Site {
    /** After this much silence the other machine is asked too. It is well within the time that a takeover takes. */
    private static final long ASK_OTHER_AFTER = Threads.millis(50);
    /** Once one machine has said no, the other has this long to say yes. A running one answers sooner. */
    private static final long SECOND_OPINION_LIMIT = Threads.millis(200);
    /**
     * For this long after a slow answer, silence counts only once it is four times as long. Otherwise all the callers of
     * a busy site would double its load.
     */
    private static final long SLOWNESS_LASTS = Threads.millis(2000);

    private static final long LONGEST_PATIENCE = Threads.millis(500);
    /**
     * Such patience must not outlast a takeover. So meanwhile it asks the other machine at these times, on condition that
     * its partner has fallen silent. A site that is only busy declines that at almost no cost.
     */
    private static final List<Long> ASK_IF_SILENT_AFTER = List.of(ASK_OTHER_AFTER, Threads.millis(100));
    /** A caller that the active machine serves worse than its standby does turns back to it only this often. */
    private static final long LEAVE_STANDBY_EVERY = Threads.millis(10_000);
    /** To spare a busy site, {@code overloaded} is put to the other machine only this often. */
    private static final long DOUBT_OVERLOAD_EVERY = Threads.millis(10_000);

    /** A second try that turns out needless is paid for by this many calls. */
    private static final int CALLS_PER_TRY = 10;

    private static final int SAVED_TRIES = 2;
    /** With none left, it waits for as long as a running machine may take. */
    private static final long PATIENCE_IN_DEBT = Threads.millis(200);

    private static final Set<Refusal> FINAL =
            EnumSet.of(Refusal.SHORTAGE, Refusal.QUOTA, Refusal.RATE_LIMIT, Refusal.WARMING_UP);
    /** A bad certificate is final, and must not hide the other machine's passing failure. */
    private static final Comparator<Outcome> RANK = Comparator.comparing((Outcome it) -> it.reply() != null)
            .thenComparing(Outcome::isServed)
            .thenComparing(it -> it.reply() == null ? it.isPassing() : !isUnable(it));

    final List<Machine> machines;
    /** Whichever answered last is asked first. */
    private int usual;

    /** How many calls it takes to pay for the needless second tries so far. */
    private int debt;

    private long patience;
    private long patienceEnds = System.nanoTime();
    /** The site has asked for a pause, so until then it is spared the first conditional try. */
    private long busyUntil = System.nanoTime();

    private long nextDoubt = System.nanoTime();
    private long mayLeaveStandbyAt = System.nanoTime();

    Site(String urls, Tls tls) {
        machines = Arrays.stream(urls.split(",", -1)).map(url -> new Machine(url.strip(), tls)).toList();
        if (machines.size() > 2) {
            throw Machine.badUrl(urls);
        }
    }

    CompletableFuture<Outcome> ask(Attempt attempt) {
        if (machines.size() == 1) {
            return machines.get(0).ask(attempt);
        }
        long began = System.nanoTime();
        int first;
        long wait;
        boolean isBusy;
        synchronized (this) {
            first = usual;
            isBusy = began - busyUntil < 0;
            long least = debt > (SAVED_TRIES - 1) * CALLS_PER_TRY ? PATIENCE_IN_DEBT : ASK_OTHER_AFTER;
            debt = Math.max(0, debt - 1);
            wait = Math.max(least, began - patienceEnds < 0 ? patience : 0);
        }
        Machine spare = machines.get(1 - first);
        var answer = machines.get(first).ask(attempt);
        spare.keepWarm();
        var rules = new Race.Rules(wait, this::suffices, Site::limit, RANK);
        var race = Race.start(answer, () -> spare.ask(attempt), rules);
        var ifSilentAfter = ASK_IF_SILENT_AFTER.stream().skip(isBusy ? 1 : 0);
        ifSilentAfter.filter(after -> after < wait).forEach(after -> race.unlessOverWithin(after, () -> {
            if (spare.hasIdleConnection()) {
                race.tryOther(() -> spare.ask(attempt.ifPartnerSilent()));
            }
        }));
        return race.result.thenApply(result -> {
            learn(result, first, began, wait);
            if (result.outcome().isServed()) {
                heed(result.outcome().reply(), result.isOthers() ? 1 - first : first, first);
            }
            return result.outcome();
        });
    }

    private synchronized boolean suffices(Outcome outcome) {
        if (outcome.refusal() != Refusal.OVERLOADED) {
            return outcome.reply() != null && !isUnable(outcome);
        }
        boolean doubts = !asksForPause(outcome) && System.nanoTime() - nextDoubt >= 0;
        if (doubts) {
            nextDoubt = System.nanoTime() + DOUBT_OVERLOAD_EVERY;
        }
        return !doubts;
    }

    private synchronized void learn(Race.Result result, int first, long began, long wait) {
        boolean isOverloaded = result.outcome().refusal() == Refusal.OVERLOADED;
        long now = System.nanoTime();
        if (!result.isOthers() && result.outcome().reply() != null && now - began >= wait) {
            debt = Math.min(debt + CALLS_PER_TRY, SAVED_TRIES * CALLS_PER_TRY);
        }
        if (asksForPause(result.outcome())) {
            busyUntil = now + SLOWNESS_LASTS;
        }
        long wanted = isOverloaded ? LONGEST_PATIENCE : Math.min(LONGEST_PATIENCE, 4 * (now - began));
        // It is renewed before it lapses, or a site that is always slow would get some calls twice.
        if (wanted >= wait || patienceEnds - began < SLOWNESS_LASTS / 2) {
            patience = wanted;
            patienceEnds = now + SLOWNESS_LASTS;
        }
        if (result.isOthers() && !isOverloaded) {
            usual = 1 - first;
        }
    }

    /** Acts on what the machine that served has said of its partner. */
    private void heed(Reply reply, int server, int first) {
        Machine partner = machines.get(1 - server);
        reply.dialPartnerWithinMillis().ifPresent(within -> partner.onBack(Threads.millis(within)));
        boolean mayLeave = server == first && reply.isPassedOn() && partner.hasIdleConnection();
        long now = System.nanoTime();
        synchronized (this) {
            if (!reply.isPassedOn()) {
                mayLeaveStandbyAt = now;
            } else if (mayLeave && now - mayLeaveStandbyAt >= 0) {
                mayLeaveStandbyAt = now + LEAVE_STANDBY_EVERY;
                usual = 1 - server;
            }
        }
    }

    private static long limit(Outcome first) {
        if (first.reply() == null) {
            return Race.NO_LIMIT;
        }
        // "Not found" may mean only that the other machine's reply holds the key.
        return first.isServed() || FINAL.contains(first.refusal()) || asksForPause(first) ? 0 : SECOND_OPINION_LIMIT;
    }

    /** That speaks for the whole site. */
    private static boolean asksForPause(Outcome outcome) {
        return outcome.reply() != null && outcome.reply().pauseMillis() > 0;
    }

    /** The trouble is this machine's own, so its partner may do better. */
    private static boolean isUnable(Outcome outcome) {
        return outcome.refusal() == Refusal.CATCHING_UP || outcome.refusal() == Refusal.OVERLOADED;
    }
}
