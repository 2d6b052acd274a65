package keybraid;

import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Asks the usual one of two machines or sites, and the other too if that is silent or its answer will not do. */
final class Race {
    static final long NO_LIMIT = Long.MAX_VALUE;

    record Result(Outcome outcome, boolean isOthers) {}

    /**
     * @param patience how long the usual one may be silent
     * @param suffices whether its answer within that time is the result
     * @param limit how long the second answer is waited for, given the first
     * @param rank the second answer wins only if it is greater
     */
    record Rules(long patience, Predicate<Outcome> suffices, ToLongFunction<Outcome> limit, Comparator<Outcome> rank) {}

    final CompletableFuture<Result> result = new CompletableFuture<>();
    private final Supplier<CompletableFuture<Outcome>> other;
    private final Rules rules;
    private boolean hasAskedOther;
    /** Ends with the last of the conditional tries. */
    private CompletableFuture<Void> conditionalTries = CompletableFuture.completedFuture(null);

    private Result first;

    private Race(Supplier<CompletableFuture<Outcome>> other, Rules rules) {
        this.other = other;
        this.rules = rules;
    }

    static CompletableFuture<Result> run(
            CompletableFuture<Outcome> usual, Supplier<CompletableFuture<Outcome>> other, Rules rules) {
        return start(usual, other, rules).result;
    }

    static Race start(CompletableFuture<Outcome> usual, Supplier<CompletableFuture<Outcome>> other, Rules rules) {
        var race = new Race(other, rules);
        race.unlessOverWithin(rules.patience, race::askOther);
        race.follow(usual, false);
        return race;
    }

    /** Makes a try that the other may decline, unless that has been asked outright. It counts only if it is served. */
    void tryOther(Supplier<CompletableFuture<Outcome>> conditional) {
        var ended = new CompletableFuture<Void>();
        synchronized (this) {
            if (hasAskedOther || first != null) {
                return;
            }
            conditionalTries = CompletableFuture.allOf(conditionalTries, ended);
        }
        conditional.get().thenAccept(outcome -> {
            if (outcome.isServed()) {
                result.complete(new Result(outcome, true));
            }
            ended.complete(null);
        });
    }

    void unlessOverWithin(long time, Runnable work) {
        Future<?> timer = Threads.after(time, work);
        result.whenComplete((ignored, defect) -> timer.cancel(false));
    }

    private void follow(CompletableFuture<Outcome> answer, boolean isOthers) {
        answer.thenAccept(outcome -> hear(new Result(outcome, isOthers))).exceptionally(defect -> {
            result.completeExceptionally(defect);
            return null;
        });
    }

    private void askOther() {
        synchronized (this) {
            if (hasAskedOther || result.isDone()) {
                return;
            }
            hasAskedOther = true;
        }
        follow(other.get(), true);
    }

    private void hear(Result heard) {
        Result earlier;
        boolean isEarly;
        CompletableFuture<Void> tries;
        synchronized (this) {
            earlier = first;
            first = earlier == null ? heard : earlier;
            isEarly = !hasAskedOther;
            tries = conditionalTries;
        }
        if (earlier != null) {
            result.complete(rules.rank.compare(heard.outcome, earlier.outcome) > 0 ? heard : earlier);
            return;
        }
        boolean suffices = isEarly && rules.suffices.test(heard.outcome);
        long limit = suffices && tries.isDone() ? 0 : rules.limit.applyAsLong(heard.outcome);
        if (limit == 0) {
            result.complete(heard);
            return;
        }
        if (limit != NO_LIMIT) {
            unlessOverWithin(limit, () -> result.complete(heard));
        }
        if (suffices) {
            tries.thenRun(() -> result.complete(heard));
        } else {
            askOther();
        }
    }
}
