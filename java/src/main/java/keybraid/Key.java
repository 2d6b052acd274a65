package keybraid;

import java.util.Arrays;
import java.util.UUID;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** A key and its ID, which is no secret. Closing it wipes its bytes, but Java cannot wipe every copy. */
public final class Key implements AutoCloseable {
    /**
     * What the node said about the whole reply that a key came in.
     *
     * @param singlePath it took only one path, so only its hybrid layer hides it from each relay on that
     * @param possibleRepeat it may have been collected before, so what it opens may be a recording
     * @param shielded no single relay could learn any of it
     * @param gateway it crossed a gateway, so another operator has seen it
     */
    public record Marks(boolean singlePath, boolean possibleRepeat, boolean shielded, boolean gateway) {}

    private final UUID id;
    private final byte[] bytes;
    private final Marks marks;
    private boolean isWiped;

    Key(UUID id, byte[] bytes, Marks marks) {
        this.id = id;
        this.bytes = bytes;
        this.marks = marks;
    }

    public UUID id() {
        return id;
    }

    public Marks marks() {
        return marks;
    }

    public int bits() {
        return 8 * bytes.length;
    }

    /**
     * A copy.
     *
     * @throws IllegalStateException if the key is closed
     */
    public synchronized byte[] bytes() {
        if (isWiped) {
            throw new IllegalStateException("the key is wiped");
        }
        return bytes.clone();
    }

    /** A copy for an algorithm such as {@code AES}. */
    public SecretKey toSecretKey(String algorithm) {
        byte[] copy = bytes();
        try {
            return new SecretKeySpec(copy, algorithm);
        } finally {
            Arrays.fill(copy, (byte) 0);
        }
    }

    @Override
    public synchronized void close() {
        isWiped = true;
        Arrays.fill(bytes, (byte) 0);
    }

    @Override
    public String toString() {
        return "Key[" + id + "]";
    }
}
