#!/usr/bin/env python3
"""On a secured server, the documented ADBC driver prepares an INSERT and calls executeUpdate. It is refused for lacking a credential
(P136).
Cause: the driver sends no headers with that call, and so no credential. The control does not prepare."""

import json
import shlex
import shutil
from pathlib import Path

from rig import ADBC, CONTROL, PORT, main

IMPORTS = ["java.util.*", "org.apache.arrow.adbc.core.*", "org.apache.arrow.adbc.driver.flightsql.*", "org.apache.arrow.memory.*"]


def check(rig):
    cluster = rig.dir + "/cluster"
    rig.run("cluster", "down", "--dir", cluster)
    shutil.rmtree(cluster)
    rig.env["XDG_STATE_HOME"] = rig.dir + "/state"
    del rig.env["FEDCAT_URL"]
    rig.run("up", "--secured", "--dir", cluster, "--nodes", "1", "--base-port", str(PORT), timeout=600)
    rig.env.update(word.split("=", 1) for word in shlex.split(Path(cluster, "env").read_text()) if "=" in word)
    files = {"name": "files", "kind": "files", "location": cluster + "/stores/n/t"}
    rig.run(
        "table", "create", "-f", "-", input=json.dumps({"table": "n.t", "columns": [{"name": "id", "type": "long"}], "sources": [files]})
    )
    said = rig.java(
        ADBC,
        IMPORTS,
        f"""
        Map<String, Object> settings = new HashMap<>();
        String url = "{rig.env["FEDCAT_SQL_URL"]}";
        AdbcDriver.PARAM_URI.set(settings, url);
        if (url.contains("tls"))
            FlightSqlConnectionProperties.TLS_ROOT_CERTS.set(settings, new java.io.FileInputStream("{rig.env["FEDCAT_CA_FILE"]}"));
        AdbcDriver.PARAM_USERNAME.set(settings, "anyone");
        AdbcDriver.PARAM_PASSWORD.set(settings, "{Path(rig.env["FEDCAT_CREDENTIAL_FILE"]).read_text().strip()}");
        settings.put(FlightSqlConnectionProperties.RPC_CALL_HEADER_PREFIX + "fedcat-autocommit", "always");
        AdbcStatement statement = new FlightSqlDriver(new RootAllocator()).open(settings).connect().createStatement();
        statement.setSqlQuery("INSERT INTO n.t VALUES (1)");

        try {{ {"" if CONTROL else "statement.prepare();"} statement.executeUpdate(); }}
        catch (Exception e) {{ System.out.println(e.getMessage()); }}""",
    )
    got = rig.sql("FROM n.t")
    return got == [{"id": 1}] and not said, f"Expected one row; got {got}" + (f" and the error '{said[0][:110]}'." if said else ".")


main(check)
