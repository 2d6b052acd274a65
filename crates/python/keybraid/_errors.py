"""Why a call failed."""


class Error(Exception):
    is_temporary: bool = False
    """Whether the same call could succeed later."""

    def __str__(self) -> str:
        return str(self.args[0])


class BadCredentials(Error):
    """A certificate or key cannot be read."""


class Refused(Error):
    """The node refused until the deadline, for a `reason` such as "shortage"."""

    is_temporary = True

    def __init__(self, message: str, reason: str | None) -> None:
        super().__init__(message, reason)
        self.reason = reason


class Rejected(Error):
    """The request is wrong, the caller is not allowed, or the key is gone. `status` is HTTP's."""

    def __init__(self, message: str, status: int) -> None:
        super().__init__(message, status)
        self.status = status


class NoAnswer(Error):
    """No machine gave a usable answer before the deadline, or a certificate was not accepted."""

    def __init__(self, message: str, is_temporary: bool) -> None:
        super().__init__(message, is_temporary)
        self.is_temporary = is_temporary
