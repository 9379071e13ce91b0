apiVersion: v2
name: site-operator
version: 0.1.0
