package keybraid;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An application's home and its recovery site. At most one serves it at a time, so asking both costs no key. */
final class Sites {
    /** After this much silence the other site is asked too. */
    private static final long SUSPECT_AFTER = Threads.millis(500);

    private static final Race.Rules RULES =
            new Race.Rules(SUSPECT_AFTER, outcome -> false, Sites::limit, Comparator.comparing(Sites::standing));

    /** What an outcome says of its site, from the weakest. A denial is final only if the other site cannot be the one. */
    private enum Standing {
        UNUSABLE,
        FORBIDS,
        UNREACHABLE,
        CATCHING_UP,
        /** It may serve the application, or may not have found out. */
        UNABLE,
        SERVES
    }

    private final List<Site> sites;
    /** The one that served it last. */
    private volatile int usual;

    private volatile boolean isClosed;

    Sites(String url, Tls tls) {
        sites = Arrays.stream(url.split(";", -1)).map(urls -> new Site(urls, tls)).toList();
        if (sites.size() > 2) {
            throw Machine.badUrl(url);
        }
    }

    CompletableFuture<Outcome> ask(Attempt attempt) {
        if (isClosed) {
            throw new IllegalStateException("the client is closed");
        }
        int first = usual;
        if (sites.size() == 1) {
            return sites.get(0).ask(attempt);
        }
        return Race.run(ask(first, attempt), () -> ask(1 - first, attempt), RULES).thenApply(Race.Result::outcome);
    }

    private CompletableFuture<Outcome> ask(int place, Attempt attempt) {
        return sites.get(place).ask(attempt).thenApply(outcome -> {
            if (standing(outcome) == Standing.SERVES) {
                usual = place;
            }
            return outcome;
        });
    }

    CompletableFuture<Void> close(boolean showsReading) {
        isClosed = true;
        var machines = sites.stream().flatMap(site -> site.machines.stream());
        return CompletableFuture.allOf(machines.map(it -> it.close(showsReading)).toArray(CompletableFuture[]::new));
    }

    private static long limit(Outcome first) {
        return switch (standing(first)) {
            case SERVES -> 0;
            // It may be about to serve, so a site that has burnt must not hold up the next try.
            case CATCHING_UP, UNABLE -> 2 * SUSPECT_AFTER;
            default -> Race.NO_LIMIT;
        };
    }

    private static Standing standing(Outcome outcome) {
        if (outcome.reply() == null) {
            return outcome.isPassing() ? Standing.UNREACHABLE : Standing.UNUSABLE;
        }
        Refusal refusal = outcome.refusal();
        if (refusal == Refusal.CATCHING_UP) {
            return Standing.CATCHING_UP;
        }
        if (refusal == Refusal.PEER_UNREACHABLE || refusal == Refusal.OVERLOADED) {
            return Standing.UNABLE;
        }
        return outcome.reply().status() == 401 && !outcome.reply().isServedHere() ? Standing.FORBIDS : Standing.SERVES;
    }
}
