apiVersion: v2
name: fedcat
description: A transactional catalog that makes a log, a row store and files read as one table.
type: application
version: 0.1.0
appVersion: 0.1.0-SNAPSHOT
kubeVersion: ">=1.27.0-0"
