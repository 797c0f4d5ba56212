apiVersion: v2
name: freshet
description: A streaming SQL engine that keeps many standing queries exact and fresh
version: 0.1.0
appVersion: 0.1.0
