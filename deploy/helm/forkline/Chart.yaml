apiVersion: v2
name: forkline
description: Pools estimates from forked eval sandboxes into one honest confidence interval
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.27.0-0"
