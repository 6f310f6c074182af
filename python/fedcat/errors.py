class CatalogError(Exception):
    """Branch on `code`, which is one of those in the OpenAPI file. The message is for people."""

    def __init__(self, code: str, message: str):
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message


class Unavailable(CatalogError):
    """No majority answered in time."""

    def __init__(self, message: str):
        super().__init__("unavailable", message)
