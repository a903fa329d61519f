from tests.client.conftest import town

__all__ = ["town"]
