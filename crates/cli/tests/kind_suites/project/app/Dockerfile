FROM busybox
COPY greeting /greeting
CMD busybox cat /greeting
