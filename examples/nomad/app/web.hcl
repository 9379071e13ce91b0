# Each copy serves the name of its client, and its own process id.
job "web" {
  group "web" {
    count = 2

    network {
      port "http" { static = 8080 }
    }

    task "httpd" {
      driver = "exec"

      config {
        command = "/bin/busybox"
        args    = ["sh", "-c", "echo ${node.unique.name} $$ > local/index.html && exec busybox httpd -f -p 8080 -h local"]
      }
    }
  }
}
