package keybraid;

/** As in ETSI GS QKD 014. Sizes are in bits. */
public record Status(
        String sourceKmeId,
        String targetKmeId,
        String masterSaeId,
        String slaveSaeId,
        int keySize,
        int storedKeyCount,
        int maxKeyCount,
        int maxKeyPerRequest,
        int maxKeySize,
        int minKeySize) {}
