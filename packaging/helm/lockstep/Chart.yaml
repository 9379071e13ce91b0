apiVersion: v2
name: lockstep
description: A Lockstep farm, with controllers on a bucket and an agent on each chosen node
version: 0.1.0
kubeVersion: ">=1.30.0-0"
