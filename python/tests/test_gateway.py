import http.client
import io
import json
import time
import unittest
from unittest import mock

from fedcat.nodes import Nodes


def reply(status: int, body: bytes, headers: str = "") -> http.client.HTTPResponse:
    wire = io.BytesIO(f"HTTP/1.1 {status} X\r\n{headers}content-length: {len(body)}\r\n\r\n".encode() + body)
    response = http.client.HTTPResponse(mock.Mock(makefile=lambda _: wire))
    response.begin()
    return response


class GatewayTest(unittest.TestCase):
    def test_a_gateways_failure_is_not_taken_for_a_nodes_answer(self) -> None:
        saved = {"outcome": "saved"}
        for status, body in [(500, b'{"code": "oops"}'), (408, b"{}"), (429, b"{}"), (499, b"{}"), (502, b"d\xe9faillante")]:
            with self.subTest(status), mock.patch("http.client.HTTPConnection") as connection:
                connection().getresponse.side_effect = [
                    reply(status, body),
                    reply(200, json.dumps(saved).encode(), "Fedcat-Catalog: a-0\r\n"),
                ]
                nodes = Nodes(["http://127.0.0.1:1"], lambda: None, None, 60)

                answer = nodes.call("/v1/commits", time.monotonic() + 60, b"{}")

                self.assertEqual((answer.body, answer.first_attempt), (saved, False))
