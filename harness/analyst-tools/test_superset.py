"""Superset through its API, from a connection to a chart."""

import datetime as dt
import os
import subprocess
import sys
import unittest
from collections import Counter
from pathlib import Path
from typing import Any

import rig

COUNT = {"expressionType": "SIMPLE", "aggregate": "COUNT", "column": {"column_name": "id"}, "label": "n"}
DAY = dt.datetime(2027, 1, 2)


class SupersetTest(unittest.TestCase):
    def setUp(self) -> None:
        config = rig.WORK / "superset_config.py"
        config.write_text("SECRET_KEY = 'only for this test'\nWTF_CSRF_ENABLED = TALISMAN_ENABLED = False\nLOG_LEVEL = 'ERROR'\n")
        os.environ.update(SUPERSET_HOME=str(rig.WORK / "superset"), SUPERSET_CONFIG_PATH=str(config), FLASK_APP="superset")
        subprocess.run([Path(sys.executable).with_name("superset"), "db", "upgrade"], check=True, capture_output=True)
        from superset.app import create_app

        app = create_app()
        with app.app_context():
            app.appbuilder.add_permissions(update_perms=True)
            users = app.appbuilder.sm
            users.sync_role_definitions()
            admin = users.add_user("admin", "-", "-", "admin@example.invalid", users.find_role("Admin"), "admin").id
        self.client = app.test_client()
        with self.client.session_transaction() as cookie:
            cookie["_user_id"] = str(admin)

    def call(self, path: str, body: dict[str, Any] | None = None) -> Any:
        reply = self.client.post("/api/v1/" + path, json=body) if body else self.client.get("/api/v1/" + path)
        self.assertLess(reply.status_code, 300, reply.text)
        return reply.json

    def chart(self, dataset: int, **query: Any) -> list[dict[str, Any]]:
        body = {"datasource": {"id": dataset, "type": "table"}, "queries": [{"metrics": [COUNT], **query}]}
        return list(self.call("chart/data", body)["result"][0]["data"])

    def test_from_a_key_to_a_chart(self) -> None:
        bare = {"database_name": "bare", "sqlalchemy_uri": f"fedcat://{rig.ADDRESS}"}
        self.assertGreaterEqual(self.client.post("/api/v1/database/test_connection/", json=bare).status_code, 400)
        url = f"fedcat://ana:{rig.secret('ana')}@{rig.ADDRESS}"
        database = self.call("database/", {"database_name": "fedcat", "sqlalchemy_uri": url})["id"]
        self.assertEqual(self.call(f"database/{database}/schemas/")["result"], ["shop"])
        self.assertEqual(self.call(f"database/{database}/tables/?q=(schema_name:shop)")["count"], 5)
        for table in "every_type", "orders_2":
            preview = self.call(f"database/{database}/table_metadata/?name={table}&schema=shop")["selectStar"]
            self.call("sqllab/execute/", {"database_id": database, "schema": "shop", "sql": preview})

        lab = {"database_id": database, "schema": "shop", "sql": "SELECT count(*) AS n, 7 / 2 AS q FROM events WHERE status = '50%'"}
        self.assertEqual(self.call("sqllab/execute/", lab)["data"], [{"n": 333, "q": 3.5}])
        self.assertIn("hr.pay", self.client.post("/api/v1/sqllab/execute/", json={**lab, "sql": "SELECT * FROM hr.pay"}).text)

        place = {"database": database, "schema": "shop"}
        events = self.call("dataset/", {**place, "table_name": "events"})["id"]
        even = self.call("dataset/", {**place, "table_name": "even", "sql": "SELECT * FROM events WHERE id % 2 = 0"})["id"]
        bars = self.chart(events, columns=["status"], filters=[{"col": "status", "op": "IN", "val": ["50%", "it's"]}])
        self.assertEqual({bar["status"]: bar["n"] for bar in bars}, {"50%": 333, "it's": 333})
        for dataset, step in (events, 1), (even, 2):
            for grain, minutes in ("PT1M", 1), ("PT15M", 15), ("PT1H", 60), ("P1D", 1440):
                axis = {"timeGrain": grain, "columnType": "BASE_AXIS", "sqlExpression": "ts", "label": "ts", "expressionType": "SQL"}
                day = [{"col": "ts", "op": "TEMPORAL_RANGE", "val": "2027-01-02 : 2027-01-03"}]
                points = self.chart(dataset, columns=[axis], filters=day)
                start_ms = DAY.replace(tzinfo=dt.timezone.utc).timestamp() * 1000
                offsets = [7 * n - 1440 for n in range(0, 1000, step) if 0 <= 7 * n - 1440 < 1440]
                wanted = Counter(start_ms + offset // minutes * minutes * 60_000 for offset in offsets)
                self.assertEqual({point["ts"]: point["n"] for point in points}, dict(wanted), grain)
